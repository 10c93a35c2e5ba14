"""What is done to a cluster, and what is expected of it beyond the checks of `check.py`. One file a subject."""

import importlib
import pkgutil

import record  # noqa: F401 (it puts the harness on the path)

SUBJECTS = [importlib.import_module(f"{__name__}.{module.name}") for module in pkgutil.iter_modules(__path__)]
SCENARIOS = {scenario.__name__: scenario for subject in SUBJECTS for scenario in subject.ALL}
