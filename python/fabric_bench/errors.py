"""The exceptions. Their messages are those of the command."""


class Error(Exception):
    """A request was not carried out. A deadlock or a missed requirement is a result, and no error."""


class InputError(Error, ValueError):
    """The scenario, an argument or a folder is wrong. The command would exit with 2."""


class IncompleteError(Error, RuntimeError):
    """A disk was full, a process was lost or a cluster was out of reach. The command would exit with 3."""
