"""What docs/web.md and the cluster's security promise, judged from what its visitors wrote down."""

from ..check import Check, first

UNAUTHORIZED, BAD_REQUEST = 401, 400


def figures(history):
    return {"pages read": len(history["page"] + history["listing"]), "calls by a stranger": len(history["intrusion"])}


@Check
def strangers_get_nothing(history):
    """In any state, a server refuses a caller without the token or TLS, and etcd one without a certificate."""
    for call in history["intrusion"]:
        if call.status not in (None, UNAUTHORIZED if "token" in call.how else BAD_REQUEST):
            yield str(call)


@strangers_get_nothing.forgery
def _(history):
    first(history["intrusion"], lambda call: call.status == UNAUTHORIZED).status = 200


@Check
def secrets_stay_secret(history):
    """No log or result has the token or a key, and only their owner can read the settings that do."""
    for found in history["secrets"]:
        yield from (f"{file} {mode:o}" for file, mode in found.modes.items() if "/settings/" not in file or mode & 0o77)


@secrets_stay_secret.forgery
def _(history):
    modes = first(history["secrets"]).modes
    modes[first(modes)] |= 0o4


@Check
def pages_tell_the_truth(history):
    """A page gives a confirmed result's digest, calls finished only what the ledger does, and needs a quorum."""
    digests = {row.key: row.digest for row in history["confirmed"]}
    for page in history["page"]:
        if (page.state, page.digest) != ("finished", digests[page.key]):
            yield f"{page} should have {digests[page.key]}"
        for spell in history["no_quorum"]:
            is_within = spell.since < page.asked_at and page.at < spell.at
            if is_within and page.server in spell.servers and not spell.may_relay:
                yield f"{page} was shown during {spell.why}"
    yield from (str(listing) for listing in history["listing"] if set(listing.states.values()) != {"finished"})


@pages_tell_the_truth.forgery
def _(history):
    first(history["page"]).digest = None


@pages_tell_the_truth.forgery
def _(history):
    first(history["listing"]).states["another"] = "running"


@pages_tell_the_truth.forgery
def _(history):
    def follows_a_page(spell):
        return any(page.server in spell.servers and page.at < spell.at for page in history["page"])

    first(history["no_quorum"], lambda spell: not spell.may_relay and follows_a_page(spell)).since = 0
