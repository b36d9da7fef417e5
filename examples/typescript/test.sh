#!/usr/bin/env bash
# Builds the example, and tests it against a temporary three-node cluster. It needs Node.js 20.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"
npm ci --no-audit --no-fund --ignore-scripts
npm run build

factd=../../bin/factd
cluster_directory=$(mktemp -d)
trap '"$factd" cluster stop --directory "$cluster_directory"; rm -rf "$cluster_directory"' EXIT
cluster=$("$factd" cluster start --base-port 0 --directory "$cluster_directory" --json)
FACTD_ENDPOINT=$(node -p 'JSON.parse(process.argv[1]).endpoints[0]' "$cluster") npm test
