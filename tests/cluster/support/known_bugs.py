"""Expected failures for the known issues in docs/known-issues.md."""

import pytest


class KnownBugError(Exception):
    """Only this exception is an expected failure, so a failed set-up still fails its test."""


def expect_known_bug(bug_id: str, is_deterministic: bool = True) -> pytest.MarkDecorator:
    """Marks a test that calls check_known_bug. If `is_deterministic`, a pass fails the test."""
    return pytest.mark.xfail(
        raises=KnownBugError, reason=f"known issue {bug_id}", strict=is_deterministic
    )


def check_known_bug(is_correct: object, description: str) -> None:
    """The assertion that the bug violates."""
    if not is_correct:
        raise KnownBugError(description)
