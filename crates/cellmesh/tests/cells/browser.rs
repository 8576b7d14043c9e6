//! A real browser, driven over Chromium's debugging pipe.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{PATIENCE, wait_for};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::Mutex;
use tokio::time::timeout;

pub const PHONE: (u32, u32) = (375, 667);
pub const DESK: (u32, u32) = (1280, 900);

/// One tab. Dropping it ends the browser.
pub struct Tab {
    pipe: Mutex<Pipe>,
    session: Option<Value>,
    _browser: Child,
    _profile: TempDir,
}

struct Pipe {
    requests: ChildStdin,
    replies: BufReader<ChildStdout>,
    last_id: u64,
}

impl Tab {
    /// Opens the address on a screen of this width and height.
    pub async fn open(url: &str, (width, height): (u32, u32)) -> Result<Self> {
        let profile = tempfile::tempdir()?;
        // The browser reads requests from descriptor 3, and replies on 4.
        let mut browser = Command::new("sh")
            .args(["-c", r#"exec chromium "$@" 3<&0 4>&1 >&2"#, "chromium", "--remote-debugging-pipe"])
            .args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"])
            .args(["--disable-background-networking", "--disable-component-update", "--no-proxy-server"])
            .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*")
            .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"))
            .arg(format!("--user-data-dir={}", profile.path().display()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()?;
        let (requests, replies) = browser.stdin.take().zip(browser.stdout.take()).context("no pipes")?;
        let pipe = Mutex::new(Pipe { requests, replies: BufReader::new(replies), last_id: 0 });
        let mut tab = Self { pipe, session: None, _browser: browser, _profile: profile };
        let target = tab.call("Target.createTarget", json!({"url": "about:blank"})).await;
        let target = target.context("this test needs `chromium` on the PATH")?["targetId"].take();
        let mut attached = tab.call("Target.attachToTarget", json!({"targetId": target, "flatten": true})).await?;
        tab.session = Some(attached["sessionId"].take());
        let screen = json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < DESK.0});
        tab.call("Emulation.setDeviceMetricsOverride", screen).await?;
        tab.call("Page.navigate", json!({"url": url})).await?;
        Ok(tab)
    }

    async fn call(&self, method: &str, parameters: Value) -> Result<Value> {
        let mut pipe = self.pipe.lock().await;
        pipe.last_id += 1;
        let mut request = json!({"id": pipe.last_id, "method": method, "params": parameters});
        self.session.iter().for_each(|session| request["sessionId"] = session.clone());
        pipe.requests.write_all(format!("{request}\0").as_bytes()).await?;
        loop {
            let mut bytes = Vec::new();
            timeout(PATIENCE, pipe.replies.read_until(0, &mut bytes)).await??;
            let mut reply: Value = serde_json::from_slice(bytes.strip_suffix(&[0]).context("the browser ended")?)?;
            if reply["id"] == pipe.last_id {
                ensure!(reply["error"].is_null(), "{method}: {}", reply["error"]);
                return Ok(reply["result"].take());
            }
        }
    }

    /// The value of a JavaScript expression.
    pub async fn evaluate(&self, expression: &str) -> Result<Value> {
        let mut result =
            self.call("Runtime.evaluate", json!({"expression": expression, "returnByValue": true})).await?;
        ensure!(result["exceptionDetails"].is_null(), "{expression}: {}", result["result"]["description"]);
        Ok(result["result"]["value"].take())
    }

    /// The text of the element, with single spaces between its words.
    pub async fn text(&self, selector: &str) -> Result<String> {
        let element = format!("document.querySelector('{selector}')");
        let text =
            self.evaluate(&format!(r"({element}.innerText ?? {element}.textContent).replace(/\s+/g, ' ')")).await?;
        Ok(text.as_str().context("no text")?.into())
    }

    /// Waits until the element shows these words, and returns all its text.
    pub async fn wait_for_text(&self, selector: &str, words: &str) -> Result<String> {
        wait_for(&format!("{selector} to show {words}"), PATIENCE, || async {
            let text = self.text(selector).await?;
            ensure!(text.contains(words), "it shows: {text}");
            Ok(text)
        })
        .await
    }

    pub async fn click(&self, selector: &str) -> Result<()> {
        self.evaluate(&format!("document.querySelector('{selector}').click()")).await.map(drop)
    }

    pub async fn count(&self, selector: &str) -> Result<Value> {
        self.evaluate(&format!("document.querySelectorAll('{selector}').length")).await
    }
}
