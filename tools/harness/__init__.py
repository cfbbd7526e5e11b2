"""Drives local Dodeca clusters through the command line, for the benchmarks and the tests."""
