#!/usr/bin/env bash
# Builds the example and tests it against a running cluster. Usage: test.sh HOST:PORT
set -euo pipefail
export FACTD_ENDPOINT="${1:?usage: test.sh HOST:PORT}"
cd "$(dirname "${BASH_SOURCE[0]}")"
npm ci --no-audit --no-fund
npm run build
npm test
