package io.schemalog.acceptance.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.acceptance.TestCluster;
import io.schemalog.launcher.FreePorts;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium, which resolves no host name. Elements are named by CSS selectors. */
public final class Browser implements AutoCloseable {
  static final int DESKTOP_WIDTH = 1280;
  static final int PHONE_WIDTH = 390;

  private static final int MAX_TAB_STOPS = 200;

  private final ChromeDriver driver;

  public Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // Each test cluster has its own certificate authority. SecurityTest verifies the chain.
    options.setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver").toFile())
                // Selenium's own choice can be a reserved port on which no node listens yet.
                .usingPort(FreePorts.reservePorts(1))
                .build(),
            options);
    setWidth(DESKTOP_WIDTH);
  }

  /** Returns the address of the page of a router with TLS, with the login. */
  public static String createUrl(
      ClusterDirectory directory, int router, String password, String selection) {
    return "https://monitor:"
        + URLEncoder.encode(password, UTF_8)
        + "@"
        + directory.config().getNode(NodeName.router(router)).httpAddress()
        + "/"
        + selection;
  }

  /**
   * Loads {@code url} in a new document, also if only its fragment differs from the current one.
   */
  public void openPage(String url) {
    driver.get("about:blank");
    driver.get(url);
  }

  String getAddress() {
    return requireNonNull(driver.getCurrentUrl());
  }

  void goBack() {
    driver.navigate().back();
  }

  void setWidth(int width) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 844, "deviceScaleFactor", 1, "mobile", false));
  }

  @Nullable Object runScript(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** Returns the rendered text of each match, with every run of white space as one space. */
  public List<String> listTexts(String selector) {
    return listStrings(
        "return [...document.querySelectorAll(arguments[0])].map((node) => node.innerText.replace(/\\s+/g, ' ').trim())",
        selector);
  }

  public List<String> listStrings(String script, Object... arguments) {
    return ((List<?>) requireNonNull(runScript(script, arguments)))
        .stream().map(String::valueOf).toList();
  }

  public String getText(String selector) {
    return String.join("\n", listTexts(selector));
  }

  /** Waits until the matches of {@code selector} contain all of {@code expected} at once. */
  public void waitForText(String selector, String... expected) {
    try {
      TestCluster.waitUntil(
          selector + " has " + List.of(expected),
          () -> Stream.of(expected).allMatch(getText(selector)::contains));
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "; the page shows:\n" + getText("body"), e);
    }
  }

  void waitForCount(String selector, int count) {
    TestCluster.waitUntil(
        selector + " has " + count + " matches", () -> listTexts(selector).size() == count);
  }

  /** Waits until the page has received {@code count} more reports. */
  void waitForRefreshes(int count) {
    runScript("performance.clearResourceTimings()");
    TestCluster.waitUntil(
        "the page has refreshed " + count + " times",
        () ->
            listStrings(
                        "return performance.getEntriesByType('resource').filter((entry) => entry.responseStatus === 200).map((entry) => entry.name)")
                    .size()
                >= count);
  }

  public void click(String selector) {
    TestCluster.waitUntil(selector + " exists", () -> !listTexts(selector).isEmpty());
    runScript("document.querySelector(arguments[0]).scrollIntoView({block: 'center'})", selector);
    driver.findElement(By.cssSelector(selector)).click();
  }

  /** Types into whatever has the focus. */
  void pressKeys(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  /** Presses Tab until {@code selector} has the focus. */
  void tabTo(String selector) {
    for (int stop = 0; stop < MAX_TAB_STOPS && !hasFocus(selector); stop++) {
      pressKeys(Keys.TAB);
    }
    assertThat(hasFocus(selector)).as("Tab reaches " + selector).isTrue();
  }

  boolean hasFocus(String selector) {
    return Boolean.TRUE.equals(
        runScript("return document.activeElement.matches(arguments[0])", selector));
  }

  /** Returns {@link #listOverflowingTexts} at the width of a phone. */
  public List<String> listTextsBeyondPhone() {
    setWidth(PHONE_WIDTH);
    List<String> overflowing = listOverflowingTexts();
    setWidth(DESKTOP_WIDTH);
    return overflowing;
  }

  /** Returns the text that lies beyond the window's right edge, or the page's if it scrolls. */
  List<String> listOverflowingTexts() {
    return listStrings(
        """
        const width = document.documentElement.clientWidth;
        const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
        const texts = document.documentElement.scrollWidth > width ? ['the page'] : [];
        while (walker.nextNode()) {
          const range = document.createRange();
          range.selectNode(walker.currentNode);
          if (range.getBoundingClientRect().right > width + 1) {
            texts.push(walker.currentNode.data);
          }
        }
        return texts;
        """);
  }

  /** Returns and clears the console's errors, other than requests that failed. */
  public List<String> drainScriptErrors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }

  /** Given explicit paths, Selenium downloads nothing. */
  private static Path findProgram(String name) {
    return Stream.of(requireNonNull(System.getenv("PATH")).split(":", -1))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new AssertionError(name + " is not on PATH"));
  }
}
