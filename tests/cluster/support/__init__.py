"""Clients, fault injection and checkers for the cluster tests."""
