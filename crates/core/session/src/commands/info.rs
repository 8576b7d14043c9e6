//! `INFO` and `LATENCY`, which monitoring tools for Redis read.

use std::fmt::Write;
use std::sync::atomic::Ordering;

use cellmesh_crdt::Now;
use cellmesh_resp::Reply;
use itertools::Itertools;

use super::server::{REDIS_VERSION, mode};
use super::{fields, keyword, unknown_subcommand};
use crate::connection::{Next, Session};
use crate::stats::{Tally, WAIT_NAMES};

/// As in Redis, these are given only if they are asked for, by name or with `all`.
const RARE_SECTIONS: [&str; 3] = ["commandstats", "latencystats", "waits"];

pub(super) fn info(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let (service, wanted) = (&session.service, args.iter().map(|arg| keyword(arg)).collect_vec());
    let (executor, counts) = (&service.executor, &service.counts);
    let names = |word: &str| wanted.iter().any(|wanted| wanted == word);
    let errors = || service.errors.all().into_iter().filter(|(_, count)| *count > 0);
    let each_command = |describe: fn(&str, &Tally) -> String| {
        service.stats.tallies().iter().map(|(name, tally)| describe(name, tally)).join(" ")
    };
    // Spaces part the fields.
    let sections: [(&str, &dyn Fn() -> String); 13] = [
        ("Server", &|| {
            format!(
                "redis_version:{REDIS_VERSION} server_name:cellmesh cellmesh_version:{} redis_mode:{} cell:{} uptime_in_seconds:{}",
                env!("CARGO_PKG_VERSION"),
                mode(session),
                executor.cell,
                now.uptime.as_secs()
            )
        }),
        ("Clients", &|| {
            let [connected, blocked] =
                [&counts.connections, &service.stats.blocked].map(|it| it.load(Ordering::Relaxed));
            format!(
                "connected_clients:{connected} blocked_clients:{blocked} maxclients:{}",
                service.config.connections_max
            )
        }),
        ("Memory", &|| format!("used_memory:{0} used_memory_rss:{0}", executor.host.memory_bytes())),
        ("Persistence", &|| "loading:0 aof_enabled:1".into()),
        ("Stats", &|| {
            format!(
                "total_connections_received:{} total_commands_processed:{} evicted_keys:0 total_error_replies:{} given_up_elements:{}",
                service.forwarder.session_count(),
                counts.commands.load(Ordering::Relaxed),
                errors().map(|(_, count)| count).sum::<u64>(),
                executor.leaders.deciding.pledges.given_up_count.load(Ordering::Relaxed)
            )
        }),
        ("Replication", &|| "role:master".into()),
        ("CPU", &|| {
            let [user, system] = executor.host.processor_time().map(|time| time.as_secs_f64());
            format!("used_cpu_sys:{system:.6} used_cpu_user:{user:.6}")
        }),
        ("Commandstats", &|| each_command(describe_calls)),
        ("Errorstats", &|| errors().map(|(word, count)| format!("errorstat_{word}:count={count}")).join(" ")),
        ("Latencystats", &|| each_command(describe_percentiles)),
        ("Waits", &|| {
            let tallies = service.stats.tallies();
            let micros = |wait: usize| tallies.values().map(|tally| tally.wait_nanos[wait]).sum::<u128>() / 1000;
            WAIT_NAMES.iter().enumerate().map(|(wait, name)| format!("wait_{name}_usec:{}", micros(wait))).join(" ")
        }),
        ("Cluster", &|| format!("cluster_enabled:{}", u8::from(session.is_on_cluster_port()))),
        ("Keyspace", &|| {
            let keys = service.stats.keys.ask(executor, names("keyspace"), now).filter(|keys| keys.count > 0);
            keys.map_or_else(String::new, |keys| {
                let mean_ms = keys.left_ms.checked_div(keys.expiring.into()).unwrap_or(0);
                format!("db0:keys={},expires={},avg_ttl={mean_ms}", keys.count, keys.expiring)
            })
        }),
    ];
    let is_wanted = |title: &str| {
        let is_usual = !RARE_SECTIONS.contains(&title) && (wanted.is_empty() || names("default"));
        is_usual || [title, "all", "everything"].into_iter().any(names)
    };
    let mut text = String::new();
    for (title, fields) in sections.iter().filter(|(title, _)| is_wanted(&title.to_lowercase())) {
        let _ = write!(text, "{}# {title}\r\n", if text.is_empty() { "" } else { "\r\n" });
        fields().split_terminator(' ').for_each(|field| _ = write!(text, "{field}\r\n"));
    }
    Ok(Reply::Text(text).into())
}

fn describe_calls(name: &str, tally: &Tally) -> String {
    let (calls, micros) = (tally.latencies.calls(), tally.ran.as_micros());
    let (mean, failed) = (tally.ran.as_secs_f64() * 1e6 / calls as f64, tally.failed_calls);
    format!("cmdstat_{name}:calls={calls},usec={micros},usec_per_call={mean:.2},rejected_calls=0,failed_calls={failed}")
}

fn describe_percentiles(name: &str, tally: &Tally) -> String {
    let [median, high, highest] = [0.5, 0.99, 0.999].map(|share| tally.latencies.quantile(share).as_micros());
    format!("latency_percentiles_usec_{name}:p50={median}.000,p99={high}.000,p99.9={highest}.000")
}

/// No events are monitored, as in Redis by default.
pub(super) fn latency(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("latest", []) | ("history", [_]) => Reply::Array(Vec::new()),
        ("reset", _) => Reply::count(0),
        ("histogram", names) => {
            let is_wanted =
                |name: &str| names.is_empty() || names.iter().any(|it| it.eq_ignore_ascii_case(name.as_bytes()));
            let tallies = session.service.stats.tallies().into_iter().filter(|(name, _)| is_wanted(name));
            Reply::Map(tallies.map(|(name, tally)| (Reply::bulk(name), describe_histogram(&tally))).collect())
        }
        _ => return Err(unknown_subcommand("LATENCY", args[0])),
    };
    Ok(reply.into())
}

fn describe_histogram(tally: &Tally) -> Reply {
    let mut calls = 0;
    let buckets = tally.latencies.by_doublings().into_iter().filter(|(_, count)| *count > 0).map(|(seconds, count)| {
        calls += count as i64;
        (Reply::Integer((seconds * 1e6).round() as i64), Reply::Integer(calls))
    });
    let buckets = Reply::Map(buckets.collect());
    fields([("calls", Reply::Integer(calls)), ("histogram_usec", buckets)])
}
