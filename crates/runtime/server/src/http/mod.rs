//! The cell's HTTP port: a health check, Prometheus metrics and the status page. It changes nothing.
//!
//! Each request runs its `MESH` commands in a client session of its own, signed in with the request's password. So the
//! port needs no access rules of its own, and shows a user exactly what that user could ask for.

mod conflicts;
mod merge;
mod metrics;
mod probes;
mod visitor;

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use cellmesh_mesh::{Fleet, View};
use cellmesh_net::{Lobby, PendingListener};
use cellmesh_session::Service;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use merge::Merge;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::watch;
use visitor::{Failure, Visitor};

use crate::{Clock, Storage};

/// Few, so that they cannot use up what clients need.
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

const SCRIPTS: [(&str, &str); 9] = [
    ("/conflicts.js", include_str!("page/conflicts.js")),
    ("/fleet.js", include_str!("page/fleet.js")),
    ("/harms.js", include_str!("page/harms.js")),
    ("/main.js", include_str!("page/main.js")),
    ("/merge.js", include_str!("page/merge.js")),
    ("/parts.js", include_str!("page/parts.js")),
    ("/requests.js", include_str!("page/requests.js")),
    ("/ring.js", include_str!("page/ring.js")),
    ("/unsent.js", include_str!("page/unsent.js")),
];

pub(crate) struct Site {
    pub service: Arc<Service>,
    pub storage: Storage,
    pub network: cellmesh_net::Network,
    pub view: watch::Receiver<Arc<View>>,
    pub fleet: watch::Receiver<Arc<Fleet>>,
    pub clock: Clock,
}

impl Site {
    pub(crate) async fn serve(self, listener: PendingListener) {
        let listener = listener.await;
        let asset = |kind, text| get(move || async move { ([(header::CONTENT_TYPE, kind)], text) });
        let merge = Merge::record(self.fleet.clone(), self.clock);
        let with_script =
            |routes: Router<_>, (path, text)| routes.route(path, asset("text/javascript; charset=utf-8", text));
        let routes = SCRIPTS
            .into_iter()
            .fold(Router::new(), with_script)
            .route("/", get(page))
            .route("/page.css", asset("text/css", include_str!("page/page.css")))
            .route("/status.json", get(status).layer(Extension(merge)))
            .route("/conflicts.json", get(conflicts::search))
            .route("/metrics", get(metrics::scrape))
            .route("/health", get(probes::health))
            .route("/ready", get(probes::ready))
            .layer(axum::middleware::map_response(async |response: Response| (SAFETY_HEADERS, response)));
        let routes = routes.with_state(Arc::new(self));
        let mut lobby = Lobby::new(CONNECTIONS_MAX);
        loop {
            let Ok((stream, address)) = listener.accept().await else {
                tokio::time::sleep(cellmesh_net::PAUSE_AFTER_ACCEPT_ERROR).await;
                continue;
            };
            let service = TowerToHyperService::new(routes.clone().layer(Extension(address)));
            // With a timer, hyper closes a connection that sends no request for 30 seconds.
            let connection =
                http1::Builder::new().timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service);
            lobby.admit(address.ip(), async move { drop(connection.await) });
        }
    }
}

async fn page(mut visitor: Visitor) -> Result<impl IntoResponse, Failure> {
    visitor.ask(&["MESH", "STATUS"]).await?;
    Ok(axum::response::Html(include_str!("page/page.html")))
}

async fn status(
    State(site): State<Arc<Site>>,
    Extension(merge): Extension<Arc<Mutex<Merge>>>,
    mut visitor: Visitor,
) -> Result<Json<Value>, Failure> {
    let status = visitor.ask(&["MESH", "STATUS"]).await?;
    // A cell without a map, or a user without the right, still gets the rest.
    let fleet = visitor.ask_or_explain(&["MESH", "FLEET"]).await;
    let slots = visitor.ask_or_explain(&["MESH", "SLOTS"]).await;
    let hot_keys = visitor.ask_or_explain(&["MESH", "HOTKEYS"]).await;
    let unsent = visitor.ask_or_explain(&["MESH", "UNSENT", "0"]).await;
    let (merge, now_ms) = (fleet.is_array().then(|| merge.lock().clone()), site.clock.now().unix_ms);
    let [reads, writes, _] = site.service.latencies().map(|(_, latencies)| latencies.by_doublings());
    let latencies =
        Vec::from_iter(reads.into_iter().zip(writes).map(|((end, reads), (_, writes))| (end, reads + writes)));
    Ok(Json(json!({
        "status": status, "fleet": fleet, "merge": merge, "slots": slots, "hot_keys": hot_keys, "latencies": latencies,
        "unsent": unsent, "now_ms": now_ms,
    })))
}
