"""Draws who has surveyed each segment, as SVG."""

import tube

COLOURS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#d55e00", "#56b4e9"]
STEP, ROW, MARGIN = 52, 26, 30


def draw(surveyors: dict[str, str], rovers: list[str], title: str) -> str:
    ends = [segment for segment in tube.segments() if not tube.onward(segment)]
    colours = dict(zip(rovers, COLOURS, strict=True))

    def point(segment: str) -> str:
        rows = [row for row, end in enumerate(ends) if end.startswith(segment)]
        return f"{MARGIN + STEP * len(segment)},{2 * MARGIN + ROW * sum(rows) / len(rows):.0f}"

    def line(ends: str, colour: str) -> str:
        return f'<polyline points="{ends}" stroke="{colour}" stroke-width="9" stroke-linecap="round"/>'

    width, bottom = 2 * MARGIN + STEP * max(map(len, ends)), 2 * MARGIN + ROW * len(ends) + 10
    parts = [f'<rect width="{width}" height="{bottom + MARGIN}" fill="white"/>']
    parts.append(f'<text x="{MARGIN}" y="{MARGIN}">{title}</text>')
    for segment in reversed(tube.segments()):
        parts.append(
            line(f"{point(segment[:-1])} {point(segment)}", colours.get(surveyors.get(segment, ""), "#ddd"))
        )
    for number, (rover, colour) in enumerate(colours.items()):
        left = MARGIN + 115 * number
        parts.append(line(f"{left},{bottom} {left + 20},{bottom}", colour))
        parts.append(f'<text x="{left + 32}" y="{bottom + 5}">{rover}</text>')
    size = f'width="{width}" height="{bottom + MARGIN}"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="15">'
    return "\n".join([head, *parts, "</svg>\n"])
