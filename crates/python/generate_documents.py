#!/usr/bin/env python3
"""Writes proofledger/documents.py from docs/openapi.json. With --check, it fails if that file is outdated."""

import json
import re
import sys
import warnings
from pathlib import Path

from datamodel_code_generator import DataModelType, InputFileType, PythonVersion, generate

PACKAGE_DIRECTORY = Path(__file__).resolve().parent
HEADER = '"""The JSON documents of the HTTP API. generate_documents.py writes this file."""'


def generate_module() -> str:
    """Returns the types that the other modules of the package import, and those that they contain."""
    document = json.loads((PACKAGE_DIRECTORY / "../../docs/openapi.json").read_text())
    sources = "".join(path.read_text() for path in (PACKAGE_DIRECTORY / "proofledger").glob("*.py*"))
    schemas, names, selected = document["components"]["schemas"], re.findall(r"documents\.([A-Z]\w+)", sources), {}
    while names:
        if (name := names.pop()) not in selected:
            selected[name] = schemas[name]
            names += re.findall(r"#/components/schemas/(\w+)", json.dumps(selected[name]))
    document |= {"paths": {}, "components": {"schemas": dict(sorted(selected.items()))}}
    # The variants of an enumeration have no name, so the generator numbers them and warns.
    warnings.simplefilter("ignore")
    module = generate(
        json.dumps(document),
        input_file_type=InputFileType.OpenAPI,
        output_model_type=DataModelType.TypingTypedDict,
        target_python_version=PythonVersion.PY_311,
        use_closed_typed_dict=False,
        custom_file_header=HEADER,
    )
    return f"{module}\n"


if __name__ == "__main__":
    output_file = PACKAGE_DIRECTORY / "proofledger/documents.py"
    if sys.argv[1:] != ["--check"]:
        output_file.write_text(generate_module())
    elif output_file.read_text() != generate_module():
        sys.exit(f"{output_file} is outdated: run {__file__}")
