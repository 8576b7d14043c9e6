"""Draws merge progress against the floor as SVG, from files that hold the output of `cellmesh drill --json`.

Run it as `python3 scripts/plot_merge.py LABEL=FILE... > plot.svg`.
"""

import html
import json
import sys
from pathlib import Path

LEFT, TOP, WIDTH, HEIGHT = 60, 20, 560, 280
FLOORS_MAX = 2.5
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"]


def place(floors: float, share: float) -> tuple[int, int]:
    return round(LEFT + WIDTH * floors / FLOORS_MAX), round(TOP + HEIGHT * (1 - share))


def line(points: list[tuple[float, float]], style: str) -> str:
    path = " ".join(dict.fromkeys("{},{}".format(*place(*point)) for point in points))
    return f'<polyline points="{path}" fill="none" {style}/>'


def text(floors: float, share: float, words: str, style: str) -> str:
    x, y = place(floors, share)
    return f'<text x="{x}" y="{y}" {style}>{html.escape(words)}</text>'


def main() -> None:
    shapes = []
    for share in (quarter / 4 for quarter in range(5)):
        shapes.append(line([(0, share), (FLOORS_MAX, share)], 'stroke="#ddd"'))
        shapes.append(text(-0.02, share - 0.015, f"{share:.0%}", 'text-anchor="end"'))
    shapes += [text(quarter / 4, -0.07, f"{quarter / 4:g}", 'text-anchor="middle"') for quarter in range(0, 11, 2)]
    shapes.append(text(FLOORS_MAX / 2, -0.15, "time since the links returned, in floors", 'text-anchor="middle"'))
    shapes.append(line([(1, 0), (1, 1)], 'stroke="#555" stroke-dasharray="4"'))
    shapes.append(text(1.01, 0.02, "the floor", ""))
    shapes.append(text(0.02, 0.94, "sampled keys merged", ""))
    for index, argument in enumerate(sys.argv[1:]):
        label, _, file = argument.rpartition("=")
        report, colour = json.loads(Path(file).read_text()), COLOURS[index % len(COLOURS)]
        floor = report["floor_seconds"]
        points = [(point["seconds"] / floor, point["merged_share"]) for point in report["merge_progress"]]
        shapes.append(line(points, f'stroke="{colour}" stroke-width="2"'))
        shapes.append(text(1.5, 0.42 - index * 0.07, label, f'fill="{colour}"'))
    print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 650 355" font-family="sans-serif" font-size="13">')
    print('<rect width="100%" height="100%" fill="white"/>', *shapes, "</svg>", sep="\n")


if __name__ == "__main__":
    main()
