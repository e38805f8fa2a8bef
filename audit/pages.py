"""Reads the web pages of docs/web.md, as far as a person would."""

import re
from urllib.parse import unquote


def listed_runs(page):
    """The address, name and state in each row of the list of runs."""
    rows = re.findall(r'<a href="/run\?run=([^"]+)">([^<]*)</a>.*?class="state[^"]*">([^<]+)<', page)
    return [(unquote(run), name, state) for run, name, state in rows]


def facts(page):
    """What a run's own page says, by heading."""
    return {name: re.sub("<[^>]+>", "", fact) for name, fact in re.findall("<dt>(.*?)</dt><dd>(.*?)</dd>", page)}
