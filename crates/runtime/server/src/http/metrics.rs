//! Prometheus metrics. They are the fields of `MESH STATUS` and `MESH FLEET`, so they cannot disagree with those.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use cellmesh_session::Latencies;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use serde_json::{Value, json};

use super::Site;
use super::visitor::{Failure, Visitor};

type NoLabels = [(&'static str, &'static str); 0];

/// A metric's name, the field that it is read from, its type and its help.
type Metric = (&'static str, &'static str, MetricType, &'static str);

const OF_CELL: &[Metric] = &[
    ("map_version", "map_version", Gauge, "The newest map that the cell has heard."),
    ("attached", "attached", Gauge, "1 if the cell is linked for all that it holds."),
    ("caught_up", "caught_up", Gauge, "1 if it also knows of no backlog."),
    ("retired", "retired", Gauge, "1 while the cell is retired, so that its writes reach no other."),
    (
        "users_in_doubt",
        "users_in_doubt",
        Gauge,
        "Users that only a retired core cell is known to have removed or changed.",
    ),
    ("homes_apart", "homes_apart", Gauge, "Homes of its ranges that the cell exchanges no writes with."),
    (
        "time_is_guessed",
        "time_is_guessed",
        Gauge,
        "1 until core cells have agreed on the time since the machine started.",
    ),
    (
        "time_guess_lag_seconds",
        "time_guess_lag_ms",
        Gauge,
        "How far behind the core's time its last guess proved to be.",
    ),
    (
        "given_up_keys",
        "given_up_keys",
        Counter,
        "Expired keys that were deleted though a dark cell may have prolonged them.",
    ),
    ("backlog_bytes", "backlog_bytes", Gauge, "What has still to cross its links, both ways, or waits for a link."),
    ("moving_slots", "moving_slots", Gauge, "Slots whose new home is filling, or whose old one is handing over."),
    ("voter", "voter", Gauge, "1 while the cell is one of the map's voters."),
    ("map_can_change", "map_can_change", Gauge, "1 while a change that is sent to this core cell would be made."),
    (
        "slots_short_of_copies",
        "slots_short_of_copies",
        Gauge,
        "Slots with too few current homes among the linked cells.",
    ),
    (
        "stalled_seconds",
        "stalled_seconds",
        Gauge,
        "For how long it has been heard while none of its unsent writes moved.",
    ),
    ("writable", "writable", Gauge, "0 while the disk is full or has failed."),
    ("data_displaced", "data_displaced", Gauge, "1 while the next start would open other data than the cell runs on."),
    (
        "handovers_waiting",
        "handovers_waiting",
        Gauge,
        "Files with writes from another data folder that wait to be merged.",
    ),
    ("damaged_spans", "damaged_spans", Gauge, "Spans that wait to be refilled after damage."),
    ("lost_keys", "lost_key_count", Gauge, "Keys with a damaged value that no other cell has sent again yet."),
    ("stored_bytes", "stored_bytes", Gauge, "About how much the store holds."),
    ("staged_bytes", "staged_bytes", Gauge, "What the pieces of large keys take that wait for their rest."),
    ("last_backup_timestamp_seconds", "last_backup_ms", Gauge, "When its last whole backup was taken, or 0."),
    ("journal_bytes", "journal_bytes", Gauge, "What the journals of changes take beside that."),
    ("sync_repairs", "sync_repairs", Counter, "Spans that a link started again since they made no progress."),
    ("journal_faults", "journal_faults", Counter, "Checks that found a write missing from a journal: a bug."),
    ("swept_units", "swept_units", Counter, "Strings, members and documents read to find what other cells lack."),
    ("disk_free_bytes", "disk_free_bytes", Gauge, "Room for more data in the data folder."),
    ("cache_bytes", "cache_bytes", Gauge, "Memory of the key cache."),
    ("memory_bytes", "memory_bytes", Gauge, "Memory of the process, without its code."),
    ("cpu_seconds", "cpu_seconds", Counter, "Processor time of the process."),
    ("uptime_seconds", "uptime_seconds", Gauge, "Time since the cell started."),
    ("connections", "connections", Gauge, "Open client connections."),
    ("commands", "commands", Counter, "Commands from clients."),
    ("forwarded_commands", "forwarded", Counter, "Commands that were sent on to another cell."),
    ("stale_reads", "stale_reads", Counter, "Default reads that may have lacked a write of the last minute."),
    ("link_sent_bytes", "link_bytes_sent", Counter, "Bytes sent to other cells."),
    ("link_received_bytes", "link_bytes_received", Counter, "Bytes received from other cells."),
];

const OF_LINK: [Metric; 6] = [
    ("link_up", "up", Gauge, "1 while the link is up."),
    ("link_state_seconds", "since_seconds", Gauge, "Time since the link came up or went down."),
    ("link_round_trip_seconds", "round_trip_ms", Gauge, "The link's round trip without queues."),
    ("link_outgoing_bytes", "outgoing_bytes", Gauge, "The backlog towards the peer."),
    ("link_incoming_bytes", "incoming_bytes", Gauge, "The backlog from the peer."),
    ("link_backlog_seconds", "backlog_seconds", Gauge, "The time that the backlog will take at the recent rate."),
];

const OF_LOSSES: [Metric; 3] = [
    ("lost_disks", "disks", Gauge, "Disks that may have taken unsent writes with them, until MESH ACCEPTLOSS."),
    ("lost_write_ranges", "count", Gauge, "Ranges that lack saved writes whose disk is gone."),
    ("last_lost_writes_timestamp_seconds", "latest_ms", Gauge, "When the latest of those was found, or 0."),
];

const OF_FLEET: [Metric; 13] = [
    ("fleet_dark", "dark", Gauge, "1 while no working links lead to the peer."),
    ("fleet_merging", "merging", Gauge, "1 while the peer is catching up."),
    ("fleet_draining", "draining", Gauge, "1 while the peer is drained and has slots to hand over."),
    ("fleet_last_heard_timestamp_seconds", "last_heard_ms", Gauge, "When the peer was last heard, if ever."),
    ("fleet_backlog_bytes", "backlog_bytes", Gauge, "What has still to cross its links, or what it went dark with."),
    ("fleet_backlog_seconds", "seconds_left", Gauge, "The time that its merge will take at the recent rate."),
    ("fleet_bytes_today", "bytes_today", Gauge, "What a linked peer with a daily quota has used of it."),
    ("fleet_at_limit", "is_at_limit", Gauge, "1 while a quota of MESH LIMIT holds back the peer's writes."),
    ("fleet_unsent_writes", "unsent_writes", Gauge, "1 while the peer is known to have writes that no home has."),
    ("fleet_voter", "voter", Gauge, "1 while the peer is one of the map's voters."),
    ("fleet_writable", "writable", Gauge, "0 if the peer's disk was full or had failed when it was last heard."),
    ("fleet_disk_free_bytes", "disk_free_bytes", Gauge, "Room on the peer's disk when it was last heard."),
    (
        "fleet_stalled_seconds",
        "stalled_seconds",
        Gauge,
        "For how long it has been heard while none of its unsent writes moved.",
    ),
];

/// The right to `MESH STATUS` is enough for all of them.
pub(super) async fn scrape(State(site): State<Arc<Site>>, mut visitor: Visitor) -> Result<impl IntoResponse, Failure> {
    let mut status = visitor.ask(&["MESH", "STATUS"]).await?;
    status["last_backup_ms"] = status["last_backup_time"].as_u64().unwrap_or(0).into();
    status["time_is_guessed"] = (status["time_source"] == "guessed").into();
    let times =
        Vec::from_iter(status["lost_writes"].as_array().into_iter().flatten().map(|loss| loss["time"].as_u64()));
    let disks = status["lost_disks"].as_array().map_or(0, Vec::len);
    let losses =
        json!({"disks": disks, "count": times.len(), "latest_ms": times.into_iter().flatten().max().unwrap_or(0)});
    // A field cell knows only a few cells, and takes them for dark whenever it is.
    let map = site.view.borrow().map.clone().filter(|_| status["tier"] == "core");
    let rows = map.as_ref().map(|map| site.service.fleet().rows(map, site.clock.now().unix_ms)).unwrap_or_default();
    let fleet = rows.iter().map(|row| json!(row)).filter(|row| row["state"] != "retired").map(with_flags).collect();
    let mut registry = Registry::with_prefix("cellmesh");
    let (errors, latencies) = (site.service.errors(), site.service.latencies());
    registry.register_collector(Box::new(Sources { status, losses, fleet, errors, latencies }));
    let mut body = String::new();
    text::encode(&mut body, &registry)?;
    Ok(([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body))
}

fn with_flags(mut row: Value) -> Value {
    row["dark"] = (row["state"] == "dark" || row["state"] == "outdated").into();
    row["is_at_limit"] = row["at_limit"].is_string().into();
    row["merging"] = (row["state"] == "merging").into();
    row["draining"] = (row["drain"] == "under way").into();
    row["last_heard_ms"] = row["last_heard"].take();
    row
}

#[derive(Debug)]
struct Sources {
    status: Value,
    losses: Value,
    fleet: Vec<Value>,
    errors: BTreeMap<String, u64>,
    latencies: [(&'static str, Latencies); 3],
}

fn label<'a>(name: &'a str, value: &'a Value) -> (&'a str, &'a str) {
    (name, value.as_str().unwrap_or_default())
}

impl Collector for Sources {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let cell = label("cell", &self.status["name"]);
        let links = self.status["links"].as_array().into_iter().flatten();
        let links = links.map(|link| (vec![cell, label("peer", &link["cell"])], link)).collect();
        let fleet =
            self.fleet.iter().map(|row| (vec![cell, label("peer", &row["name"]), label("tier", &row["tier"])], row));
        let groups: [(&[Metric], Vec<_>); 4] = [
            (OF_CELL, vec![(vec![cell], &self.status)]),
            (&OF_LOSSES, vec![(vec![cell], &self.losses)]),
            (&OF_LINK, links),
            (&OF_FLEET, fleet.collect()),
        ];
        for (metrics, sources) in &groups {
            for &(name, field, kind, help) in *metrics {
                let mut metric = encoder.encode_descriptor(name, help, None, kind)?;
                for (labels, source) in sources {
                    let Some(value) = number(source, field) else { continue };
                    let mut sample = metric.encode_family(labels)?;
                    match kind {
                        Counter => sample.encode_counter::<NoLabels, _, f64>(&value, None)?,
                        _ => sample.encode_gauge(&value)?,
                    }
                }
            }
        }
        let mut errors = encoder.encode_descriptor("errors", "Error replies, by their first word.", None, Counter)?;
        for (word, count) in self.errors.iter().filter(|(word, _)| word.bytes().all(|it| it.is_ascii_alphanumeric())) {
            errors.encode_family(&[cell, ("word", word)])?.encode_counter::<NoLabels, _, f64>(count, None)?;
        }
        let help = "The time from a client's request to its reply.";
        let mut times = encoder.encode_descriptor("command_seconds", help, None, MetricType::Histogram)?;
        for (kind, latencies) in &self.latencies {
            let (sum, calls, buckets) = (latencies.sum_seconds(), latencies.calls(), latencies.by_doublings());
            times.encode_family(&[cell, ("kind", *kind)])?.encode_histogram::<NoLabels>(sum, calls, &buckets, None)?;
        }
        Ok(())
    }
}

/// A list counts as its length. Prometheus wants times in seconds.
fn number(source: &Value, field: &str) -> Option<f64> {
    let value = match &source[field] {
        Value::Bool(flag) => f64::from(*flag),
        Value::Array(items) => items.len() as f64,
        other => other.as_f64()?,
    };
    Some(if field.ends_with("_ms") { value / 1000.0 } else { value })
}
