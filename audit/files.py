"""Files that must be the same, byte for byte."""

import hashlib


def hashes(folder, names):
    """False for one that is missing."""
    files = {name: folder / name for name in names}
    return {name: file.exists() and hashlib.sha256(file.read_bytes()).hexdigest()[:16] for name, file in files.items()}
