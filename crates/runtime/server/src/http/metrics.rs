//! Prometheus metrics. They are the fields of `MESH STATUS`, so the two cannot disagree.

use std::fmt;

use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use serde_json::Value;

use super::visitor::{Failure, Visitor};

/// A metric's name, the field that it is read from, its type and its help.
type Metric = (&'static str, &'static str, MetricType, &'static str);

const OF_CELL: [Metric; 19] = [
    ("map_version", "map_version", Gauge, "The newest map that the cell has heard."),
    ("attached", "attached", Gauge, "1 if the cell is linked for all that it holds."),
    ("caught_up", "caught_up", Gauge, "1 if it also knows of no backlog."),
    ("backlog_bytes", "backlog_bytes", Gauge, "What has still to cross its links, both ways."),
    ("moving_slots", "moving_slots", Gauge, "Slots of the cluster whose new home is still filling."),
    ("writable", "writable", Gauge, "0 while the disk is full or has failed."),
    ("damaged_spans", "damaged_spans", Gauge, "Spans that wait to be refilled after damage."),
    ("stored_bytes", "stored_bytes", Gauge, "About how much the store holds."),
    ("disk_free_bytes", "disk_free_bytes", Gauge, "Room on the file system of the data folder."),
    ("cache_bytes", "cache_bytes", Gauge, "Memory of the key cache."),
    ("memory_bytes", "memory_bytes", Gauge, "Memory of the process, without its code."),
    ("cpu_seconds", "cpu_seconds", Counter, "Processor time of the process."),
    ("uptime_seconds", "uptime_seconds", Gauge, "Time since the cell started."),
    ("connections", "connections", Gauge, "Open client connections."),
    ("commands", "commands", Counter, "Commands from clients."),
    ("forwarded_commands", "forwarded", Counter, "Commands that were sent on to another cell."),
    ("stale_reads", "stale_reads", Counter, "Reads that were answered without waiting for a backlog."),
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

pub(super) async fn scrape(mut visitor: Visitor) -> Result<impl IntoResponse, Failure> {
    let mut registry = Registry::with_prefix("cellmesh");
    registry.register_collector(Box::new(Status(visitor.ask(&["MESH", "STATUS"]).await?)));
    let mut body = String::new();
    text::encode(&mut body, &registry)?;
    Ok(([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body))
}

#[derive(Debug)]
struct Status(Value);

impl Collector for Status {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let cell = ("cell", self.0["name"].as_str().unwrap_or_default());
        let links = self.0["links"].as_array().into_iter().flatten();
        let own = [(vec![cell], &self.0)];
        let links: Vec<_> =
            links.map(|link| (vec![cell, ("peer", link["cell"].as_str().unwrap_or_default())], link)).collect();
        for (metrics, sources) in [(&OF_CELL[..], &own[..]), (&OF_LINK, &links)] {
            for &(name, field, kind, help) in metrics {
                let mut metric = encoder.encode_descriptor(name, help, None, kind)?;
                for (labels, source) in sources {
                    let Some(value) = number(source, field) else { continue };
                    let mut sample = metric.encode_family(labels)?;
                    match kind {
                        Counter => sample.encode_counter::<[(&str, &str); 0], _, f64>(&value, None)?,
                        _ => sample.encode_gauge(&value)?,
                    }
                }
            }
        }
        Ok(())
    }
}

/// Prometheus wants times in seconds.
fn number(source: &Value, field: &str) -> Option<f64> {
    let value = source[field].as_f64().or_else(|| source[field].as_bool().map(f64::from))?;
    Some(if field.ends_with("_ms") { value / 1000.0 } else { value })
}
