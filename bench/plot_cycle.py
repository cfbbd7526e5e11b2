"""Plots the latency through a maintenance cycle, from the file that its --output has written."""

import argparse
import json
from pathlib import Path

from matplotlib.figure import Figure

from harness.cluster import JsonObject


def create_figure(result: JsonObject) -> Figure:
    figure = Figure(figsize=(10, 4), dpi=100, layout="constrained")
    axes = figure.add_subplot()
    report = result["load_report"]
    # The last entry holds only the requests that were in flight at the end.
    timeline = report["timeline"][:-1]
    seconds = [index + 0.5 for index in range(len(timeline))]
    for field, label in (("max_ms", "longest wait"), ("p99_ms", "p99"), ("p50_ms", "median")):
        axes.plot(seconds, [entry[field] for entry in timeline], label=label)
    axes.axhline(50, color="gray", linestyle=":", label="p99 goal")
    for index, (name, time_s) in enumerate(result["step_times_s"].items()):
        axes.axvline(time_s, color="gray", linewidth=0.5)
        # The second step follows the first at once.
        alignment = "left" if index > 0 else "right"
        axes.text(time_s, 0.98, name, rotation=90, ha=alignment, va="top", fontsize=8,
                  transform=axes.get_xaxis_transform())
    axes.set(
        title=f"All requests by second, at {report['total']['ops_per_s']:,.0f} requests/s",
        xlabel="seconds", ylabel="ms", xlim=(0, len(timeline)),
        ylim=(0, 1.4 * max(50, report["total"]["max_ms"])),
    )
    axes.legend(loc="upper right")
    return figure


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="./dev bench plot-cycle", description=__doc__)
    parser.add_argument("result", type=argparse.FileType(), help="the JSON file of the cycle")
    parser.add_argument("image", type=Path, help="the PNG or SVG file to write")
    arguments = parser.parse_args()
    create_figure(json.load(arguments.result)).savefig(arguments.image)
