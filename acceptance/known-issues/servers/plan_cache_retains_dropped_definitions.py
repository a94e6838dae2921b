#!/usr/bin/env python3
"""Cached plans of dropped tables exhaust a server's heap, although one empty table exists at a time.

usage: plan_cache_retains_dropped_definitions.py SCHEMALOG_PATH BASE_PORT [--control]
CompiledPlanCache.getPlan keeps 2,048 plans, each with its TableDefinition, after pruning has taken those out of the budget.
server_heap is 128MB. Each table gets one SELECT by key.
--control: the tables get no SELECT.
"""
from table_cycle import cycle_tables
from temporary_cluster import run_script


def check_servers(cluster, is_control):
    cluster.start_cluster(settings=["server_heap=128MB", "log_retention=1s"])
    return cycle_tables(cluster, 1400, reads_tables=not is_control)


run_script(check_servers)
