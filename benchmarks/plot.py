#!/usr/bin/env python3
"""Plots latency over time from the CSV that `schemalog bench report --series` writes."""

import argparse
import csv
from collections import defaultdict

import matplotlib

matplotlib.use("Agg")
import matplotlib.pyplot as plt
from matplotlib.ticker import FuncFormatter

PERCENTILES = {"p999_ms": "p99.9", "p99_ms": "p99", "p50_ms": "p50"}


def parse_mark(text):
    epoch_second, _, label = text.partition("=")
    return float(epoch_second), label


def read_series(path):
    rows_by_series = defaultdict(list)
    with open(path, newline="", encoding="utf-8") as file:
        for row in csv.DictReader(file):
            rows_by_series[row["series"]].append(row)
    return rows_by_series


def plot_series(axes, name, rows, origin_second, marks):
    seconds = [int(row["epoch_second"]) - origin_second for row in rows]
    for column, label in PERCENTILES.items():
        axes.plot(seconds, [float(row[column]) for row in rows], label=label, linewidth=0.9)
    for epoch_second, label in marks:
        axes.axvline(epoch_second - origin_second, color="gray", linestyle=":", linewidth=0.9)
        axes.annotate(label, (epoch_second - origin_second, 0.97), xycoords=("data", "axes fraction"),
                      rotation=90, fontsize=7, ha="right", va="top")
    axes.set_yscale("log")
    axes.set_ylim(bottom=0.1)
    axes.yaxis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:g}"))
    axes.set_ylabel(f"{name} (ms)")
    axes.grid(alpha=0.3)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("series_file", help="the CSV to read")
    parser.add_argument("image_file", help="the image to write; its extension selects the format")
    parser.add_argument("--title", default="")
    parser.add_argument("--mark", type=parse_mark, action="append", default=[],
                        metavar="EPOCH_SECOND=LABEL", help="draws a vertical line; repeatable")
    arguments = parser.parse_args()

    rows_by_series = read_series(arguments.series_file)
    if not rows_by_series:
        parser.error(f"{arguments.series_file} has no rows")
    origin_second = min(int(rows[0]["epoch_second"]) for rows in rows_by_series.values())
    figure, grid = plt.subplots(len(rows_by_series), sharex=True, squeeze=False,
                                figsize=(10, 1 + 2.2 * len(rows_by_series)), layout="constrained")
    for axes, (name, rows) in zip(grid[:, 0], rows_by_series.items()):
        plot_series(axes, name, rows, origin_second, arguments.mark)
    grid[0, 0].set_title(arguments.title)
    grid[-1, 0].set_xlabel("seconds")
    grid[0, 0].legend(loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(arguments.image_file, dpi=120)


if __name__ == "__main__":
    main()
