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


def plot_series(axes, rows, origin_second, marks):
    seconds = [int(row["epoch_second"]) - origin_second for row in rows]
    for column, label in PERCENTILES.items():
        axes.plot(seconds, [float(row[column]) for row in rows], label=label, linewidth=0.9)
    for epoch_second, label in marks:
        axes.axvline(epoch_second - origin_second, color="gray", linestyle=":", linewidth=0.9)
        axes.annotate(label, (epoch_second - origin_second, 0.97), xycoords=("data", "axes fraction"),
                      rotation=90, fontsize=7, ha="right", va="top")
    axes.set_yscale("log")
    axes.yaxis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:g}"))
    axes.grid(alpha=0.3)


def parse_run(text):
    label, _, path = text.rpartition("=")
    return label, path


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", type=parse_run, metavar="[LABEL=]CSV",
                        help="each run gets a column, with its own time origin and common scales")
    parser.add_argument("image_file", help="the image to write; its extension selects the format")
    parser.add_argument("--title", default="")
    parser.add_argument("--series", action="append", metavar="NAME",
                        help="draws only this series, such as reads; repeatable")
    parser.add_argument("--mark", type=parse_mark, action="append", default=[],
                        metavar="EPOCH_SECOND=LABEL",
                        help="draws a vertical line in the run that has that second; repeatable")
    arguments = parser.parse_args()

    runs = [(label, path, read_series(path)) for label, path in arguments.runs]
    names = arguments.series or list(dict.fromkeys(name for _, _, run in runs for name in run))
    for _, path, rows_by_series in runs:
        if not any(name in rows_by_series for name in names):
            parser.error(f"{path} has no rows of the series {names}")
    figure, grid = plt.subplots(len(names), len(runs), sharex=True, sharey="row", squeeze=False,
                                figsize=(6 + 4 * len(runs), 1 + 2.2 * len(names)),
                                layout="constrained")
    for column, (label, _, rows_by_series) in zip(grid.T, runs):
        seconds = [int(row["epoch_second"]) for rows in rows_by_series.values() for row in rows]
        marks = [mark for mark in arguments.mark if min(seconds) <= mark[0] <= max(seconds) + 1]
        for axes, name in zip(column, names):
            plot_series(axes, rows_by_series.get(name, []), min(seconds), marks)
        column[0].set_title(label)
        column[-1].set_xlabel("seconds")
    for axes, name in zip(grid[:, 0], names):
        axes.set_ylabel(f"{name} (ms)")
        axes.set_ylim(bottom=0.1)
    figure.suptitle(arguments.title)
    grid[0, -1].legend(loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(arguments.image_file, dpi=120)


if __name__ == "__main__":
    main()
