//! The client session behind one HTTP request.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use cellmesh_resp::{Reply, parse_reply, write_request};
use cellmesh_session::Connection;
use headers::authorization::Basic;
use headers::{Authorization, HeaderMapExt, Host};
use serde_json::{Value, json};

use super::Site;
use crate::forward::{alarm, notifying_waker};

/// An error reply, such as `NOPERM …`, which becomes the matching HTTP status.
pub(super) struct Failure(String);

impl<E: std::error::Error> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.to_string())
    }
}

impl Failure {
    /// Whether no cell that has the keys answered in time.
    pub(super) fn is_out_of_reach(&self) -> bool {
        matches!(self.0.split(' ').next(), Some("NOREPLICA" | "NOTREADY" | "BEHIND" | "OVERLOAD"))
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let challenge = [(header::WWW_AUTHENTICATE, r#"Basic realm="cellmesh", charset="UTF-8""#)];
        match self.0.split(' ').next() {
            Some("NOAUTH" | "WRONGPASS") => (StatusCode::UNAUTHORIZED, challenge, self.0).into_response(),
            Some("NOPERM") => (StatusCode::FORBIDDEN, self.0).into_response(),
            _ => (StatusCode::SERVICE_UNAVAILABLE, self.0).into_response(),
        }
    }
}

pub(super) struct Visitor {
    site: Arc<Site>,
    connection: Connection,
}

impl FromRequestParts<Arc<Site>> for Visitor {
    type Rejection = Failure;

    async fn from_request_parts(request: &mut Parts, site: &Arc<Site>) -> Result<Self, Failure> {
        let address = request.extensions.get().map(SocketAddr::to_string).unwrap_or_default();
        let connection = Connection::new(site.service.clone(), address);
        let mut visitor = Self { site: site.clone(), connection };
        if !site.service.needs_no_password() {
            let Authorization(given) =
                request.headers.typed_get::<Authorization<Basic>>().ok_or(Failure("NOAUTH sign in first".into()))?;
            let user = Some(given.username()).filter(|name| !name.is_empty()).unwrap_or("default");
            visitor.call(&["AUTH", user, given.password()]).await?;
        } else if !request.headers.typed_get::<Host>().is_some_and(|host| is_local(host.hostname())) {
            // Otherwise any web site could point its own name at 127.0.0.1, and read the page through a browser here.
            return Err(Failure("NOPERM a cell without a password answers only as localhost or by address".into()));
        }
        Ok(visitor)
    }
}

fn is_local(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
}

impl Visitor {
    /// Runs a command whose reply is JSON.
    pub(super) async fn ask(&mut self, command: &[&str]) -> Result<Value, Failure> {
        Ok(serde_json::from_slice(self.call(command).await?.as_bytes().unwrap_or_default())?)
    }

    /// The same, with a refusal as `{"error": …}`.
    pub(super) async fn ask_or_explain(&mut self, command: &[&str]) -> Value {
        self.ask(command).await.unwrap_or_else(|Failure(error)| json!({"error": error}))
    }

    async fn call(&mut self, command: &[&str]) -> Result<Reply, Failure> {
        let (mut request, mut output) = (Vec::new(), Vec::new());
        write_request(command, &mut request);
        let (Site { storage, clock, .. }, (woken, waker)) = (&*self.site, notifying_waker());
        loop {
            let wake_at = self.connection.poll(&std::mem::take(&mut request), &waker, clock.now());
            let count = self.connection.output().len();
            output.extend_from_slice(&self.connection.output()[..count]);
            let must_poll = self.connection.sent(count);
            match (parse_reply(&output)?, self.connection.awaited_lsn()) {
                (Some((Reply::Error(text), _)), _) => return Err(Failure(text.into())),
                (Some((reply, _)), _) => return Ok(reply),
                _ if self.connection.is_finished() => return Err(Failure("the session ended".into())),
                _ if must_poll || count > 0 => {}
                (None, Some(lsn)) => storage.synced(lsn).await?,
                (None, None) => tokio::select! { () = woken.notified() => {}, () = alarm(*clock, wake_at) => {} },
            }
        }
    }
}
