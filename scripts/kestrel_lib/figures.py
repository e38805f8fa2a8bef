"""The metrics that the study shows, and how."""

import math

# Each one's title, the unit that it is shown in, and the size of that unit.
SHOWN = {
    "read_p99": ("read p99", "ms", 1e6),
    "bus_bandwidth": ("bus bandwidth", "GB/s", 1),
    "paused_share": ("time paused", "%", 0.01),
    "overflow": ("overflow", "packets", 1),
}


def key(requirement):
    """The metric that it limits, after the tag of its load if it names one: `training.paused_share`."""
    return ".".join(filter(None, [requirement.get("load"), requirement["metric"]]))


def _shown(metric):
    return SHOWN[metric.rpartition(".")[2]]


def title(metric):
    load = metric.rpartition(".")[0]
    return f"{load} {_shown(metric)[0]}" if load else _shown(metric)[0]


def asked(requirement):
    name, written = title(key(requirement)), requirement["written"]
    return f"no {name}" if written == "none" else f"{name} {written}"


def heading(metric):
    return f"{capital(title(metric))} ({_shown(metric)[1]})"


def scaled(metric, figure):
    """In the unit that it is shown in. A figure may be missing, or the text "inf"."""
    return math.nan if figure is None else float(figure) / _shown(metric)[2]


def number(metric, figure):
    value = scaled(metric, figure)
    if not math.isfinite(value):
        return "–" if math.isnan(value) else "never"
    return f"{value:,.0f}" if value >= 1000 else f"{round(value, 4):.3g}"


def quantity(metric, figure):
    shown, unit = number(metric, figure), _shown(metric)[1]
    if not math.isfinite(scaled(metric, figure)):
        return shown
    return f"{shown}%" if unit == "%" else f"{shown} {unit}"


def listed(words, conjunction="and"):
    *others, last = words
    return f"{', '.join(others)} {conjunction} {last}" if others else last


def capital(text):
    return text[:1].upper() + text[1:]


def counted(count, noun):
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
