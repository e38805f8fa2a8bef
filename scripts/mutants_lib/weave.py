"""Puts all of cargo-mutants' mutants into one copy of the tree, each behind a switch.

A function gets a copy of its body for each of its mutants, and `MUTANT=n` picks one when a test
starts. So there is one build in all, where cargo-mutants needs one for each mutant.
"""

import json
import re
import subprocess
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

SWITCH = Path(__file__).with_name("switch.rs")


@dataclass(frozen=True)
class Mutant:
    number: int
    # As cargo-mutants gives it, with the line.
    name: str
    # The same without the line, so that it outlives edits elsewhere in the file.
    key: str
    file: str
    replacement: str
    # Offsets in the file: of what is replaced, and of the body around it, if that can be copied.
    span: tuple
    body: Optional[tuple]
    returns_iterator: bool

    @property
    def site(self):
        """What a test prints when it enters the function."""
        return f"{self.file}@{self.body[0]}"


def list_mutants(root):
    listing = subprocess.check_output(["cargo", "mutants", "--list", "--json"], cwd=root)
    mutants, seen = [], Counter()
    for number, entry in enumerate(json.loads(listing), 1):
        text, function = (root / entry["file"]).read_text(), entry["function"]
        key = re.sub(r":\d+:\d+", "", entry["name"], count=1)
        seen[key] += 1
        mutants.append(
            Mutant(
                number=number,
                name=entry["name"],
                key=f"{key} #{seen[key]}",
                file=entry["file"],
                replacement=entry["replacement"],
                span=offsets(text, entry["span"]),
                body=function and body_of(text, offsets(text, function["span"])),
                returns_iterator=bool(function) and "impl Iterator" in function["return_type"],
            )
        )
    return mutants


def offsets(text, span):
    lines = text.splitlines(keepends=True)
    return tuple(sum(map(len, lines[: at["line"] - 1])) + at["column"] - 1 for at in (span["start"], span["end"]))


def body_of(text, function):
    """From its opening brace to the end. A `const fn` can ask no switch, and so has none."""
    start, end = function
    signature = re.compile(r"^[ \w()]*\bfn ", re.MULTILINE).search(text, start - 4, end)
    if "const" in signature.group():
        return None
    depth = 0
    for at in range(signature.end(), end):
        depth += (text[at] == "(") - (text[at] == ")")
        if text[at] == "{" and depth == 0:
            return at, end


def weave(root, mutants):
    """Returns the new text of each file, and the mutant that each (file, line) belongs to."""
    by_file = defaultdict(lambda: defaultdict(list))
    for mutant in mutants:
        by_file[mutant.file][mutant.body].append(mutant)
    texts, owners = {}, {}
    for file, bodies in by_file.items():
        texts[file] = ""
        for piece, owner in pieces((root / file).read_text(), bodies):
            first = texts[file].count("\n") + 1
            # Forced inlining of so many bodies would take the compiler minutes.
            texts[file] += piece.replace("#[inline(always)]", "#[inline]")
            lines = range(first, first + piece.count("\n"))
            owners.update({(file, line): owner for line in lines if owner})
    for library in {file.split("/src/")[0] + "/src/lib.rs" for file in by_file}:
        texts[library] = (texts.get(library) or (root / library).read_text()) + SWITCH.read_text()
    return texts, owners


def pieces(text, bodies):
    done = 0
    for (start, end), mutants in sorted(bodies.items()):
        # Two bodies never return iterators of one type.
        form = "Vec::from_iter({}).into_iter()" if mutants[0].returns_iterator else "{}"
        numbers = f"{mutants[0].number}..={mutants[-1].number}"
        yield text[done:start], None
        yield f'{{ if let Some(mutant) = crate::switch_on_mutant!("{mutants[0].site}", {numbers}) {{\n', None
        for mutant in mutants:
            body = text[start : mutant.span[0]] + mutant.replacement + text[mutant.span[1] : end]
            yield f"if mutant == {mutant.number} {{ return {form.format(body)}; }}\n", mutant
        yield f"}} {form.format(text[start:end])} }}", None
        done = end
    yield text[done:], None
