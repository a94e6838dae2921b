package io.schemalog.acceptance;

import static org.junit.platform.commons.support.AnnotationSupport.findAnnotation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Names the {@link ExternalTool}s that a test class or method needs. */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(RequiresTool.Condition.class)
public @interface RequiresTool {
  ExternalTool[] value();

  /** Disables the annotated tests if a tool is missing. */
  final class Condition implements ExecutionCondition {
    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
      return findAnnotation(context.getElement(), RequiresTool.class).stream()
          .flatMap(annotation -> Stream.of(annotation.value()))
          .filter(tool -> !tool.checkInstalled())
          .findFirst()
          .map(tool -> ConditionEvaluationResult.disabled(tool.describeAbsence()))
          .orElse(ConditionEvaluationResult.enabled("every tool is installed"));
    }
  }
}
