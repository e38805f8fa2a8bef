"""Speed over threads and over hosts, as one SVG: medians, with whiskers for the ranges."""

import math
from html import escape
from statistics import median

from .figures import builds_of, values

COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"]
WIDTH, HEIGHT = 420, 320
LEFT, RIGHT, TOP, BOTTOM = 55, 390, 45, 270


def scaling(cases, runs):
    legend = [
        _text(LEFT + 180 * n, 18, build, "start", COLOURS[n % len(COLOURS)]) for n, build in enumerate(builds_of(runs))
    ]
    return "\n".join(
        [
            f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {2 * WIDTH} {HEIGHT}"'
            ' font-family="sans-serif" font-size="12">',
            '<rect width="100%" height="100%" fill="white"/>',
            *legend,
            *_panel(cases, runs, "threads", "Threads, on 2,048 hosts"),
            f'<g transform="translate({WIDTH})">',
            *_panel(cases, runs, "hosts", "Hosts, on every core"),
            "</g></svg>\n",
        ]
    )


def _panel(cases, runs, axis, title):
    places = sorted((getattr(case, axis), case.name) for case in cases if getattr(case, axis))
    series = [
        [(at, found) for at, name in places if (found := values(runs, name, build, "yardsticks"))]
        for build in builds_of(runs)
    ]
    if not any(series):
        return
    highest = max(max(found) for points in series for _, found in points)
    step = next(s * 10**e for e in range(-3, 4) for s in (1, 2, 5) if 6 * s * 10**e >= highest)
    steps = math.ceil(highest / step)
    first, span = places[0][0], math.log(places[-1][0] / places[0][0]) or 1

    def x(at):
        return round(LEFT + (RIGHT - LEFT) * math.log(at / first) / span, 1)

    def y(speed):
        return round(BOTTOM - (BOTTOM - TOP) * speed / (steps * step), 1)

    yield _text(LEFT - 30, TOP - 10, "Yardsticks", "start")
    yield _text((LEFT + RIGHT) / 2, BOTTOM + 38, title)
    for speed in (n * step for n in range(steps + 1)):
        yield f'<path d="M{LEFT} {y(speed)}H{RIGHT}" stroke="#ddd"/>'
        yield _text(LEFT - 8, y(speed) + 4, f"{speed:g}", "end")
    for at, _ in places:
        yield _text(x(at), BOTTOM + 18, f"{at:,}")
    for n, points in enumerate(series):
        colour = COLOURS[n % len(COLOURS)]
        corners = " ".join(f"{x(at)},{y(median(found))}" for at, found in points)
        yield f'<polyline points="{corners}" fill="none" stroke="{colour}" stroke-width="2"/>'
        for at, found in points:
            yield f'<path d="M{x(at)} {y(min(found))}V{y(max(found))}" stroke="{colour}"/>'
            yield f'<circle cx="{x(at)}" cy="{y(median(found))}" r="3" fill="{colour}"/>'


def _text(x, y, words, anchor="middle", colour="#222"):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'
