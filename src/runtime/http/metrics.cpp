#include "runtime/http/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <future>

#include "runtime/system/log.h"

namespace heliostat {
namespace {

constexpr Duration kPatience = 3s;

prometheus::MetricType type_of(Metric::Kind kind) {
  using enum prometheus::MetricType;
  if (kind == Metric::Kind::kHistogram) return Histogram;
  return kind == Metric::Kind::kCounter ? Counter : Gauge;
}

// The serializer reads whichever field suits the family's type.
prometheus::ClientMetric sample_of(const Metric& metric) {
  prometheus::ClientMetric sample{.counter = {metric.value}, .gauge = {metric.value}};
  if (!metric.label.empty())
    sample.label.push_back({std::string(metric.label), std::string(metric.label_value)});
  sample.histogram.sample_sum = metric.value;
  for (const auto& [bound, count] : metric.buckets)
    sample.histogram.bucket.push_back({sample.histogram.sample_count += count, bound});
  return sample;
}

Result<HttpResponse> scrape(Runtime& runtime, Observer* observer) {
  const auto measured = std::make_shared<std::promise<std::vector<Metric>>>();
  std::future<std::vector<Metric>> metrics = measured->get_future();
  runtime.post([&runtime, measured] { measured->set_value(runtime.measure()); });
  if (metrics.wait_for(kPatience) != std::future_status::ready)
    return failed("the node is too busy to answer");
  std::vector<Metric> all = metrics.get();
  all.push_back(Metric::counter("log_lines_dropped_total", "Lines that the log's reader did not take",
                                dropped_log_lines()));
  if (observer != nullptr) std::ranges::move(observer->metrics(), std::back_inserter(all));
  return HttpResponse{.body = metrics_text(all), .content_type = "text/plain; version=0.0.4"};
}

}  // namespace

std::string metrics_text(const std::vector<Metric>& metrics) {
  std::vector<prometheus::MetricFamily> families;
  for (const Metric& metric : metrics) {
    const std::string name = fmt::format("heliostat_{}", metric.name);
    auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
    if (family == families.end())
      family = families.insert(family, {name, std::string(metric.help), type_of(metric.kind)});
    family->metric.push_back(sample_of(metric));
  }
  return prometheus::TextSerializer().Serialize(families);
}

Route metrics_route(Runtime& runtime, std::shared_ptr<Observer> observer) {
  return {.method = "GET",
          .path = "/metrics",
          .access = Permission::kView,
          .answer = [&runtime, observer = std::move(observer)](
                        const HttpRequest& /*request*/) { return scrape(runtime, observer.get()); },
          .own_allowance = true};
}

}  // namespace heliostat
