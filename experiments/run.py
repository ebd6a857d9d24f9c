"""Usage: run.py BINARY REPEATS VARIANT...; a variant is 'ENV=value --flag value'. Runs them in random order."""
import os, random, re, subprocess, sys
binary, repeats, variants = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
results: dict[str, list[str]] = {variant: [] for variant in variants}
for _ in range(repeats):
    for variant in random.sample(variants, len(variants)):
        words = variant.split()
        environment = dict(os.environ, **dict(word.split("=") for word in words if "=" in word))
        command = ["taskset", "-c", os.environ["GENERATOR_CORES"], binary, "--server-cores", os.environ["SERVER_CORES"], "--warm-up", "600ms", "--duration", "2s"]
        done = subprocess.run(["timeout", "12"] + command + [word for word in words if "=" not in word], env=environment, capture_output=True, text=True)
        values = dict(re.findall(r"(\w+)=([\d.]+)", done.stdout))
        keys = ["cpu_us_per_read", "hit_p50_ms", "miss_p99_ms", "cold_p99_ms"]
        text = "/".join(values[key][:4].rstrip(".") for key in keys if key in values) or done.stderr[-80:]
        results[variant].append(text + ("!" + values["dropped"] if values.get("dropped", "0") != "0" else ""))
for index, (variant, texts) in enumerate(results.items()):
    print(index if os.environ.get("SHORT") else variant + ":", *texts, flush=True)
