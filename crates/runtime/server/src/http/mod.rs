//! The cell's HTTP port: a health check, Prometheus metrics and the status page. It changes nothing.
//!
//! Each request runs its `MESH` commands in a client session of its own, signed in with the request's password. So the
//! port needs no access rules of its own, and shows a user exactly what that user could ask for.

mod metrics;
mod visitor;

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use cellmesh_map::Map;
use cellmesh_mesh::View;
use cellmesh_session::Service;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use visitor::{Failure, Visitor};

use crate::listen::PAUSE_AFTER_ACCEPT_ERROR;
use crate::{Clock, Storage};

/// Further connections wait in the kernel, so that they cannot use up what clients need.
const CONNECTIONS_MAX: usize = 256;

/// Keys are shown on the page. Should one ever be taken for markup, it still could not run or fetch anything.
const SAFETY_HEADERS: [(HeaderName, &str); 3] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
];

pub(crate) struct Site {
    pub service: Arc<Service>,
    pub storage: Storage,
    pub view: watch::Receiver<Arc<View>>,
    pub clock: Clock,
    pub has_users: bool,
}

impl Site {
    pub(crate) async fn serve(self, listener: TcpListener) {
        let asset = |kind, text| get(move || async move { ([(header::CONTENT_TYPE, kind)], text) });
        let routes = Router::new()
            .route("/", get(page))
            .route("/page.css", asset("text/css", include_str!("page.css")))
            .route("/page.js", asset("text/javascript; charset=utf-8", include_str!("page.js")))
            .route("/status.json", get(status))
            .route("/conflicts.json", get(conflicts))
            .route("/metrics", get(metrics::scrape))
            .route("/health", get(health))
            .layer(axum::middleware::map_response(async |response: Response| (SAFETY_HEADERS, response)));
        let routes = routes.with_state(Arc::new(self));
        let room = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        while let Ok(permit) = room.clone().acquire_owned().await {
            let Ok((stream, address)) = listener.accept().await else {
                tokio::time::sleep(PAUSE_AFTER_ACCEPT_ERROR).await;
                continue;
            };
            let service = TowerToHyperService::new(routes.clone().layer(Extension(address)));
            // With a timer, hyper closes a connection that sends no request for 30 seconds.
            let connection =
                http1::Builder::new().timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service);
            tokio::spawn(async move { drop((connection.await, permit)) });
        }
    }
}

/// Needs no password. A dark cell is healthy: it is doing its job, and restarting it would not bring its link back.
async fn health(State(site): State<Arc<Site>>) -> (StatusCode, String) {
    let (view, replica) = (site.view.borrow().clone(), site.storage.replica());
    let problem = match replica.health() {
        Err(refusal) => refusal.to_string(),
        Ok(()) if !replica.damaged().is_empty() => "damaged data is being refilled from other cells".into(),
        Ok(()) if view.map.is_none() => "this cell has not heard the map yet".into(),
        Ok(()) if !view.loading.is_empty() => "this cell is checking its data against other cells".into(),
        Ok(()) => return (StatusCode::OK, "ok\n".into()),
    };
    (StatusCode::SERVICE_UNAVAILABLE, problem + "\n")
}

async fn page(mut visitor: Visitor) -> Result<impl IntoResponse, Failure> {
    visitor.ask(&["MESH", "STATUS"]).await?;
    Ok(axum::response::Html(include_str!("page.html")))
}

async fn status(State(site): State<Arc<Site>>, mut visitor: Visitor) -> Result<Json<Value>, Failure> {
    let status = visitor.ask(&["MESH", "STATUS"]).await?;
    // A cell without a map, or a user without the right, still gets the rest.
    let slots = visitor.ask(&["MESH", "SLOTS"]).await.ok();
    let hot_keys = visitor.ask(&["MESH", "HOTKEYS"]).await.ok();
    let cells = site.view.borrow().map.as_deref().filter(|_| slots.is_some()).map(describe_cells);
    Ok(Json(json!({"status": status, "slots": slots, "cells": cells, "hot_keys": hot_keys})))
}

fn describe_cells(map: &Map) -> Value {
    let described = map.cells().map(|cell| {
        let standing = format!("{:?}", cell.standing).to_lowercase();
        json!({"name": cell.name(), "tier": cell.spec.tier, "zone": cell.spec.zone, "standing": standing})
    });
    described.collect()
}

#[derive(Deserialize)]
struct Page {
    cursor: u64,
}

/// One page of the keys that have conflicts, with the values that lost in the first few.
async fn conflicts(Query(page): Query<Page>, mut visitor: Visitor) -> Result<Json<Value>, Failure> {
    const DETAILED_KEYS_MAX: usize = 50;
    let found = visitor.ask(&["MESH", "CONFLICTS", "CURSOR", &page.cursor.to_string()]).await?;
    let mut keys = Vec::new();
    for key in found["keys"].as_array().into_iter().flatten().filter_map(Value::as_str) {
        let losers =
            if keys.len() < DETAILED_KEYS_MAX { visitor.ask(&["MESH", "CONFLICTS", key]).await.ok() } else { None };
        keys.push(json!({"key": key, "losers": losers}));
    }
    Ok(Json(json!({"cursor": found["cursor"], "keys": keys})))
}
