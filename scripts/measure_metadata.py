"""Runs the relief mix on a cluster that has a dark cell, and prints each type's data and metadata at one home.

Needs redis-py. Run it as `PYTHONPATH=examples python3 scripts/measure_metadata.py`.
"""

import argparse
import json
import subprocess
from collections import Counter, defaultdict

from local_cluster import PROGRAM, LocalCluster

CORES = ["core-1", "core-2", "core-3"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", default="100000")
    parser.add_argument("--duration", default="30s")
    options = parser.parse_args()
    with LocalCluster(CORES, {"field-1": ["*"]}) as cluster:
        cluster.stop("field-1")
        addresses = ",".join(f"127.0.0.1:{cluster.ports[cell]}" for cell in CORES)
        load = ["--tests", "mix", "--keys", options.keys, "--duration", options.duration]
        subprocess.run([PROGRAM, "bench", "--address", addresses, *load], check=True)

        client = cluster.connect(CORES[0])
        sizes: dict[str, Counter[str]] = defaultdict(Counter)
        pipeline = client.pipeline(transaction=False)
        for key in client.scan_iter(count=1000):
            pipeline.type(key)
            pipeline.execute_command("MESH", "KEYINFO", key)
        replies = pipeline.execute()
        for kind, info in zip(replies[::2], replies[1::2], strict=True):
            sizes[kind].update(json.loads(info), keys=1)

    print("| type | keys | data, bytes | metadata, bytes | share |\n| --- | --- | --- | --- | --- |")
    for kind, size in [*sorted(sizes.items()), ("all", sum(sizes.values(), Counter()))]:
        data, metadata = size["value_bytes"], size["metadata_bytes"]
        share = f"{metadata / data:.1%}" if data else ""
        print(f"| {kind} | {size['keys']:,} | {data:,} | {metadata:,} | {share} |")


if __name__ == "__main__":
    main()
